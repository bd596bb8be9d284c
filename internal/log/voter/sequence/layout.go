package sequence

import "quillhouse.example/pemba/internal/model/change"

// layOutAgain follows a record that raises the format with the schema again, since lists change their layout only with that.
func (s *Sequencer) layOutAgain() {
	if text := s.state.SchemaText; s.state.SchemaRevision != 0 && change.MarkSchema(text, s.state.Format()) != text {
		s.add(Prepare(&change.Proposal{Body: change.Body{Kind: change.Schema, Text: text}}))
	}
}
