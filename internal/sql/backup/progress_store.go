package backup

import (
	"context"
	"crypto/rand"
)

// progressStore is the jobs.ProgressStore of the snapshot id. It uses mainLocation, which the coordinator can reach from
// any region, and whose manifest has the same keys.
type progressStore struct {
	location *location
	id       string
}

// SaveProgress implements jobs.ProgressStore.
func (s progressStore) SaveProgress(ctx context.Context, data []byte) (string, error) {
	name := "data/" + s.id + "/progress-" + rand.Text()
	_, err := s.location.writeBeside(ctx, mainLocation, getPlanName(s.id), name, data)
	return name, err
}

// LoadProgress implements jobs.ProgressStore.
func (s progressStore) LoadProgress(ctx context.Context, name string) ([]byte, error) {
	data, err := s.location.readFile(ctx, mainLocation, name)
	return data, explainUnsharedDirectory(err)
}
