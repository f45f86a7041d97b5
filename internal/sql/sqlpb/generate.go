// Package sqlpb holds the messages of package sql. Never change or reuse a field's number.
package sqlpb

//go:generate go build -o protoc-gen-go google.golang.org/protobuf/cmd/protoc-gen-go
//go:generate protoc --plugin=./protoc-gen-go --go_out=. --go_opt=paths=source_relative sql.proto
//go:generate rm protoc-gen-go
