package backend

import "context"

type tokenNameKey struct{}

// WithTokenName returns a context whose forwarded requests take the capacity of the token called name at the leader.
func WithTokenName(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, tokenNameKey{}, name)
}

// GetTokenName returns the name from WithTokenName, or "".
func GetTokenName(ctx context.Context) string {
	name, _ := ctx.Value(tokenNameKey{}).(string)
	return name
}
