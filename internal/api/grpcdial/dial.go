// Package grpcdial is the former name of grpcwire.
package grpcdial

import "github.com/qcommit/qcommit/internal/api/grpcwire"

// Dial is grpcwire.Dial.
var Dial = grpcwire.Dial
