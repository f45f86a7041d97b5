// Package serverpb holds the messages of package server. Never change or reuse a field's number.
package serverpb

//go:generate go build -o protoc-gen-go google.golang.org/protobuf/cmd/protoc-gen-go
//go:generate protoc --plugin=./protoc-gen-go --go_out=. --go_opt=paths=source_relative server.proto
//go:generate rm protoc-gen-go
