package wire

const (
	// SchemaReadAtHeader has a token. A WriteSchema with it fails if the schema has been written since that token.
	SchemaReadAtHeader = "pemba-schema-read-at"
	// SchemaCheckedHeader is in the response to a call with SchemaReadAtHeader. It says that the node has read that header.
	SchemaCheckedHeader = "pemba-schema-checked"
	// SchemaChanged is the reason of a write that is refused for its SchemaReadAtHeader.
	SchemaChanged = "SCHEMA_CHANGED"
)
