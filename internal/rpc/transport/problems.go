package transport

// ProblemRecordsQuarantined is the code with which a node's status reports records in its quarantine.
const ProblemRecordsQuarantined = "records_quarantined"
