package backup

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgerrcode"
	"golang.org/x/crypto/chacha20poly1305"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterversion"
	"regionsql/internal/jobs"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
)

// A job's record stays in every node's log and store long after the job. So it has the credentials and the encryption
// key only in sealed form. Each node keeps the sealing key in its KeyFile, and erases it once no active job uses it.

const (
	keySyncInterval = 30 * time.Second
	// keyGracePeriod lets a new key's job commit.
	keyGracePeriod = time.Minute
)

// sealLocation returns the form of description for a job's payload. The caller calls unpin once it has created the job.
func (s *Service) sealLocation(ctx context.Context, description *jobspb.Location) (_ *jobspb.Location, unpin func(), err error) {
	secrets := proto.CloneOf(description)
	secrets.Url, secrets.RegionUrls = "", nil
	plaintext := pgerror.Must(proto.Marshal(secrets))
	txn := s.Store.NewSession().Begin(kv.TxnOptions{ReadOnly: true})
	defer txn.Rollback()
	if len(plaintext) == 0 || txn.GetClusterVersion() < clusterversion.Version6 {
		return description, func() {}, nil
	}
	key, unpin, err := s.Keys.generateKey(ctx)
	if err != nil {
		return nil, nil, err
	}
	// The key seals only this message, so the nonce can be constant.
	id, cipher := key.getID(), pgerror.Must(chacha20poly1305.New(key[:]))
	return &jobspb.Location{
		Url: description.Url, RegionUrls: description.RegionUrls, SealingKeyId: id[:],
		SealedSecrets: cipher.Seal(nil, make([]byte, cipher.NonceSize()), plaintext, []byte(description.Url)),
	}, unpin, nil
}

// unsealLocation is the inverse of sealLocation.
func (s *Service) unsealLocation(ctx context.Context, sealed *jobspb.Location) (*jobspb.Location, error) {
	if len(sealed.GetSealingKeyId()) != keyIDBytes {
		return sealed, nil
	}
	key, err := s.Keys.getKey(ctx, keyID(sealed.SealingKeyId))
	if err != nil {
		return nil, err
	}
	description, cipher := new(jobspb.Location), pgerror.Must(chacha20poly1305.New(key[:]))
	plaintext, err := cipher.Open(nil, make([]byte, cipher.NonceSize()), sealed.SealedSecrets, []byte(sealed.Url))
	if err != nil || proto.Unmarshal(plaintext, description) != nil {
		return nil, pgerror.New(pgerrcode.DataCorrupted, "the sealed credentials of the job are damaged")
	}
	description.Url, description.RegionUrls = sealed.Url, sealed.RegionUrls
	return description, nil
}

// openSealedLocation is openLocation for the location in a job's payload.
func (s *Service) openSealedLocation(ctx context.Context, sealed *jobspb.Location) (*location, error) {
	description, err := s.unsealLocation(ctx, sealed)
	if err != nil {
		return nil, err
	}
	return openLocation(description)
}

// SynchronizeKeys keeps this node's sealing keys equal to those of the active jobs, until ctx ends.
func (s *Service) SynchronizeKeys(ctx context.Context) {
	for ctxtime.Sleep(ctx, keySyncInterval) == nil {
		_ = s.synchronizeKeysOnce(ctx) // A node that is cut off keeps its keys until it can read the jobs.
	}
}

func (s *Service) synchronizeKeysOnce(ctx context.Context) error {
	startTime, txn := time.Now(), s.Store.NewSession().Begin(kv.TxnOptions{ReadOnly: true})
	options := kv.StatementOptions{UnavailableTimeout: keyCallTimeout}
	if s.Keys.isEmpty() {
		options.MaxStaleness = keySyncInterval // Only a fresh read may erase a key, but this one spares the global group.
	}
	txn.BeginStatement(options)
	records, err := jobs.ListActiveRecords(ctx, txn)
	if txn.Rollback(); err != nil {
		return err
	}
	var used []keyID
	for _, record := range records {
		payload := newLocatedPayload(record.Kind)
		if payload == nil {
			continue
		} else if err := proto.Unmarshal(record.Payload, payload); err != nil {
			return err
		} else if id := payload.GetLocation().GetSealingKeyId(); len(id) == keyIDBytes {
			used = append(used, keyID(id))
		}
	}
	err = s.Keys.eraseKeysExcept(used, startTime.Add(-keyGracePeriod))
	for _, id := range used {
		_, fetchErr := s.Keys.getKey(ctx, id)
		err = errors.Join(err, fetchErr)
	}
	return err
}

type locatedPayload interface {
	proto.Message
	GetLocation() *jobspb.Location
}

// newLocatedPayload returns nil for a kind of job that has no location.
func newLocatedPayload(kind string) locatedPayload {
	switch kind {
	case backupKind:
		return new(jobspb.Backup)
	case restoreKind:
		return new(jobspb.Restore)
	case archiveKind:
		return new(jobspb.Archive)
	}
	return nil
}
