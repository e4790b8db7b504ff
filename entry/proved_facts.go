package entry

// proveFacts is the change that encodes Genesis.ProvesFacts. It is valid nowhere else.
type proveFacts struct{}

const changeProveFacts = 17

func (proveFacts) appendEncoding(buffer []byte) []byte { return append(buffer, changeProveFacts) }

func (proveFacts) validate() error {
	return newMalformedError("change type %d must be the last change of a genesis", changeProveFacts)
}
