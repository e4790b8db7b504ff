package entry

// DeriveFallback returns the unsigned entry that has e's header and no events. It takes the sequence
// number of a conditional append whose condition fails, so that the stream's later entries stay valid.
func (e *Entry) DeriveFallback() Entry {
	return Entry{Kind: KindEvents, Grant: e.Grant, Stream: e.Stream, Sequence: e.Sequence, Session: e.Session, Continues: e.Continues}
}
