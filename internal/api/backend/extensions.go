package backend

// ExtensionEdit sets one of a session's format.Extensions, or removes it if Value is empty.
type ExtensionEdit struct {
	Tag   uint8
	Value string
}
