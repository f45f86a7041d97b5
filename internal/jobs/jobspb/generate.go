// Package jobspb holds the stored records of jobs, and the messages between their coordinator and workers.
// A field's number is part of the stored format: never change or reuse one.
package jobspb

//go:generate go build -o protoc-gen-go google.golang.org/protobuf/cmd/protoc-gen-go
//go:generate protoc --plugin=./protoc-gen-go --go_out=. --go_opt=paths=source_relative jobs.proto payloads.proto
//go:generate rm protoc-gen-go
