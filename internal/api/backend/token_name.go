package backend

import "context"

type tokenNameKey struct{}

// WithTokenName returns a context whose store reads and forwarded requests take the capacity of the token called name.
func WithTokenName(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, tokenNameKey{}, name)
}

// GetTokenName returns the name from WithTokenName, or "".
func GetTokenName(ctx context.Context) string {
	name, _ := ctx.Value(tokenNameKey{}).(string)
	return name
}

type tokenReferenceKey struct{}

// TokenReferencer returns a Request.token_reference.
type TokenReferencer interface{ GetReference() []byte }

// WithTokenReference returns a context whose forwarded requests fail at the leader if token is revoked.
func WithTokenReference(ctx context.Context, token TokenReferencer) context.Context {
	return context.WithValue(ctx, tokenReferenceKey{}, token)
}

// GetTokenReference returns the reference of the token from WithTokenReference, or nil.
func GetTokenReference(ctx context.Context) []byte {
	if token, isPresent := ctx.Value(tokenReferenceKey{}).(TokenReferencer); isPresent {
		return token.GetReference()
	}
	return nil
}
