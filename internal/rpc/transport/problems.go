package transport

// ProblemRecordsQuarantined is the code with which a node's status reports records in its quarantine.
const ProblemRecordsQuarantined = "records_quarantined"

// ProblemRelaysUnreachable is the code with which a replica reports that it feeds readers because they cannot reach relays.
const ProblemRelaysUnreachable = "relays_unreachable"
