package backup

import (
	"bytes"
	"context"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"maps"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/crypto/chacha20poly1305"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/objectstore"
)

// Each file of a location has one of two forms. Its checksum or tag also covers its header and its name, so a file
// that has replaced another is refused too.
//
//	magic | objectVersion | 0 | Zstandard frame | SHA-256
//	magic | objectVersion | 1 | nonce | Zstandard frame, sealed with XChaCha20-Poly1305
const (
	objectMagic       = "regionsql-object"
	objectVersion     = 1
	objectHeaderBytes = len(objectMagic) + 2

	// EncryptionKeyBytes is the size of jobspb.Location.EncryptionKey.
	EncryptionKeyBytes = 32
	// mainLocation stands for a region whose rows are not kept apart.
	mainLocation = ""
)

// openStore is replaced by tests, to delay and fail the calls of a store.
var openStore = objectstore.Open

// location is an open jobspb.Location. It is immutable.
type location struct {
	// stores is indexed by the name of a region, or mainLocation.
	stores map[string]objectstore.Store
	// prefix precedes each name.
	prefix string
	// cipher and nameKey are nil without encryption.
	cipher  cipher.AEAD
	nameKey []byte
}

func openLocation(description *jobspb.Location) (l *location, err error) {
	l = &location{stores: map[string]objectstore.Store{}}
	credentials := objectstore.Credentials{
		AccessKeyID: description.GetAccessKeyId(), SecretAccessKey: description.GetSecretAccessKey(),
		SessionToken: description.GetSessionToken(),
	}
	urls := maps.Collect(maps.All(description.GetRegionUrls()))
	urls[mainLocation] = description.GetUrl()
	for region, url := range urls {
		if l.stores[region], err = openStore(url, credentials); err != nil {
			return nil, err
		}
	}
	key := description.GetEncryptionKey()
	if len(key) == 0 {
		return l, nil
	} else if len(key) != EncryptionKeyBytes {
		return nil, pgerror.New(pgerrcode.InvalidParameterValue, "the encryption key has %d bytes, expected %d", len(key), EncryptionKeyBytes)
	}
	keys, err := hkdf.Key(sha256.New, key, nil, objectMagic, 2*chacha20poly1305.KeySize)
	if err == nil {
		l.nameKey = keys[chacha20poly1305.KeySize:]
		l.cipher, err = chacha20poly1305.NewX(keys[:chacha20poly1305.KeySize])
	}
	return l, err
}

// enterDirectory accepts "", or a name that ends with a slash.
func (l *location) enterDirectory(directory string) *location {
	nested := *l
	nested.prefix += directory
	return &nested
}

func (l *location) getStore(region string) objectstore.Store {
	if store := l.stores[region]; store != nil {
		return store
	}
	return l.stores[mainLocation]
}

// listSeparateRegions returns the sorted names of the regions that have their own location.
func (l *location) listSeparateRegions() []string { return slices.Sorted(maps.Keys(l.stores))[1:] }

// checkSeparateRegions compares listSeparateRegions with its result when the files were written.
func (l *location) checkSeparateRegions(expected []string) error {
	if slices.Equal(l.listSeparateRegions(), expected) {
		return nil
	}
	return pgerror.New(pgerrcode.InvalidParameterValue, "%s was written with --region-location for the regions %v, not for %v",
		l.formatURL(), expected, l.listSeparateRegions())
}

func (l *location) formatURL() string { return l.stores[mainLocation].FormatURL(l.prefix) }

func (l *location) newCorruptionError(region, name, reason string) error {
	return pgerror.New(pgerrcode.BadCopyFileFormat, "%s %s", l.getStore(region).FormatURL(l.prefix+name), reason)
}

func (l *location) buildHeader() []byte {
	if l.cipher == nil {
		return append([]byte(objectMagic), objectVersion, 0)
	}
	return append([]byte(objectMagic), objectVersion, 1)
}

func (l *location) appendChecksum(buffer []byte, name string, object []byte) []byte {
	hash := sha256.New()
	hash.Write(append([]byte(l.prefix+name), 0))
	hash.Write(object)
	return hash.Sum(buffer)
}

// writeFile writes a plan or a marker. The files that depend on one need writeBeside.
func (l *location) writeFile(ctx context.Context, region, name string, payload []byte) error {
	return l.getStore(region).Put(ctx, l.prefix+name, l.encodeObject(name, payload))
}

// writeBeside stores a file only if the earlier file marker is in its store before and after the write. Otherwise this node
// does not share the directory, or it is unmounted, and the file would be missing later.
func (l *location) writeBeside(ctx context.Context, region, marker, name string, payload []byte) (storedBytes int, err error) {
	store, object := l.getStore(region), l.encodeObject(name, payload)
	if err = store.CheckExists(ctx, l.prefix+marker); err == nil {
		err = store.Put(ctx, l.prefix+name, object)
	}
	if err == nil {
		err = store.CheckExists(ctx, l.prefix+marker)
	}
	return len(object), explainUnsharedDirectory(err)
}

// encodeObject returns the contents of the file name.
func (l *location) encodeObject(name string, payload []byte) []byte {
	encoder := newCompressor()
	object := append(make([]byte, 0, len(payload)/2), l.buildHeader()...)
	if l.cipher == nil {
		object = encoder.EncodeAll(payload, object)
		object = l.appendChecksum(object, name, object)
	} else {
		nonce := make([]byte, l.cipher.NonceSize())
		_, _ = rand.Read(nonce) // It never fails.
		object = encoder.EncodeAll(payload, append(object, nonce...))
		start := objectHeaderBytes + len(nonce)
		object = l.cipher.Seal(object[:start], nonce, object[start:], append(l.buildHeader(), l.prefix+name...))
	}
	return object
}

// readFile returns only what was written under name.
func (l *location) readFile(ctx context.Context, region, name string) ([]byte, error) {
	object, err := l.getStore(region).Get(ctx, l.prefix+name)
	if err != nil {
		return nil, err
	}
	return l.decodeObject(region, name, object)
}

// decodeObject overwrites object.
func (l *location) decodeObject(region, name string, object []byte) ([]byte, error) {
	compressed, reason := l.verifyObject(name, object)
	if reason != "" {
		return nil, l.newCorruptionError(region, name, reason)
	}
	payload, err := decompress(compressed)
	if err != nil {
		return nil, l.newCorruptionError(region, name, "is malformed")
	}
	return payload, nil
}

// verifyObject overwrites object. It returns a reason if that is refused.
func (l *location) verifyObject(name string, object []byte) (compressed []byte, reason string) {
	const corrupt = "is truncated or altered"
	switch {
	case len(object) < objectHeaderBytes+sha256.Size || !bytes.HasPrefix(object, []byte(objectMagic)):
		return nil, corrupt
	case object[len(objectMagic)] != objectVersion:
		return nil, "is altered, or has the format of a later release"
	case l.cipher == nil && object[objectHeaderBytes-1] == 1:
		return nil, "is encrypted, and needs --encryption-key-file"
	case l.cipher != nil && object[objectHeaderBytes-1] != 1:
		return nil, "is not encrypted, but a key was given"
	case l.cipher == nil:
		end := len(object) - sha256.Size
		if !bytes.Equal(l.appendChecksum(nil, name, object[:end]), object[end:]) {
			return nil, corrupt
		}
		return object[objectHeaderBytes:end], ""
	}
	nonce, sealed := object[objectHeaderBytes:][:l.cipher.NonceSize()], object[objectHeaderBytes+l.cipher.NonceSize():]
	compressed, err := l.cipher.Open(sealed[:0], nonce, sealed, append(l.buildHeader(), l.prefix+name...))
	if err != nil {
		return nil, corrupt + ", or was encrypted with another key"
	}
	return compressed, ""
}

// writeDocument writes a JSON file in mainLocation.
func (l *location) writeDocument(ctx context.Context, name string, document any) error {
	payload, err := json.Marshal(document)
	if err == nil {
		err = l.writeFile(ctx, mainLocation, name, payload)
	}
	return err
}

// createManifest completes a backup, unless another one has been completed in l. It can be repeated.
func (l *location) createManifest(ctx context.Context, manifest *locationManifest) error {
	store, payload := l.getStore(mainLocation), pgerror.Must(json.Marshal(manifest))
	existing, err := l.readManifest(ctx, manifestName)
	switch code := pgerror.GetCode(err); {
	case objectstore.IsNotFound(err):
		pgerror.Raise(store.PutIfEqual(ctx, l.prefix+manifestName, nil, l.encodeObject(manifestName, payload)))
		return explainUnsharedDirectory(store.CheckExists(ctx, l.prefix+getPlanName(manifest.ID)))
	case err == nil && existing.ID != manifest.ID, pgerrcode.IsDataException(code): // It has another key or other regions.
		return l.newUsedError()
	}
	return err
}

func (l *location) readDocument(ctx context.Context, name string, document any) error {
	payload, err := l.readFile(ctx, mainLocation, name)
	if err != nil {
		return err
	} else if err := codec.DecodeJSON(payload, document); err != nil {
		return l.newCorruptionError(mainLocation, name, "is malformed, or of a later release: "+err.Error())
	}
	return nil
}

func newCompressor() *zstd.Encoder {
	return pgerror.Must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithEncoderCRC(false), zstd.WithZeroFrames(true))) // Only invalid options fail.
}

func decompress(frame []byte) ([]byte, error) {
	decoder := pgerror.Must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(objectstore.MaxObjectBytes)))
	defer decoder.Close()
	return decoder.DecodeAll(frame, nil)
}
