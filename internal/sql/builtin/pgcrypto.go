package builtin

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/md5"
	"crypto/rand"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha3"
	"crypto/sha512"
	"hash"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

// The hashes, ciphers and random bytes of the extension pgcrypto. Its password hashes are in crypt.go.

const maxRandomBytes = 1024

func init() {
	for _, signature := range expandSignature("digest(T, text) bytea", "text bytea") {
		defineBinary(signature, adaptCheckedBinary(func(data []byte, algorithm string) ([]byte, error) {
			newHash, err := findHash(algorithm)
			if err != nil {
				return nil, err
			}
			return computeHash(newHash(), data), nil
		}))
	}
	for _, signature := range expandSignature("hmac(T, T, text) bytea", "text bytea") {
		Define(signature, func(_ *Context, arguments []Value) (Value, error) {
			newHash, err := findHash(arguments[2].Text())
			if err != nil {
				return types.Null, err
			}
			return types.NewBytes(computeHash(hmac.New(newHash, arguments[1].Bytes()), arguments[0].Bytes())), nil
		})
	}
	defineCipherFunctions("encrypt", (*blockCipher).encrypt)
	defineCipherFunctions("decrypt", (*blockCipher).decrypt)
	Define("gen_random_bytes(int4) bytea volatile only_varies", adaptCheckedUnary(func(count int) ([]byte, error) {
		if count < 1 || count > maxRandomBytes {
			return nil, newCryptoError("gen_random_bytes: count %d is not between 1 and %d", count, maxRandomBytes)
		}
		return generateRandomBytes(count), nil
	}))
}

func newCryptoError(format string, arguments ...any) error {
	return pgerror.New(pgerrcode.ExternalRoutineInvocationException, format, arguments...)
}

func generateRandomBytes(count int) []byte {
	data := make([]byte, count)
	rand.Read(data)
	return data
}

var hashesByName = map[string]func() hash.Hash{
	"md5": md5.New, "sha1": sha1.New, "sha224": sha256.New224, "sha256": sha256.New, "sha384": sha512.New384,
	"sha512": sha512.New, "sha512-224": sha512.New512_224, "sha512-256": sha512.New512_256,
	"sha3-224": func() hash.Hash { return sha3.New224() }, "sha3-256": func() hash.Hash { return sha3.New256() },
	"sha3-384": func() hash.Hash { return sha3.New384() }, "sha3-512": func() hash.Hash { return sha3.New512() },
}

// The other algorithms that PostgreSQL takes from OpenSSL.
var (
	unsupportedHashes  = strings.Fields("blake2b512 blake2s256 md4 md5-sha1 ripemd160 shake128 shake256 sm3 whirlpool")
	unsupportedCiphers = strings.Fields("bf blowfish des des3 3des cast5")
)

func findHash(algorithm string) (func() hash.Hash, error) {
	name := strings.Replace(strings.ToLower(algorithm), "sha-", "sha", 1)
	if newHash := hashesByName[name]; newHash != nil {
		return newHash, nil
	} else if slices.Contains(unsupportedHashes, name) {
		return nil, pgerror.Unsupported(`hash algorithm "%s"`, algorithm)
	}
	return nil, newParameterError(`hash algorithm "%s" does not exist`, algorithm)
}

// computeHash returns the hash of the concatenated parts.
func computeHash(state hash.Hash, parts ...[]byte) []byte {
	for _, part := range parts {
		state.Write(part)
	}
	return state.Sum(nil)
}

// blockCipher is AES with the options of one call.
type blockCipher struct {
	block cipher.Block
	// initializationVector is nil in ECB mode.
	initializationVector []byte
	hasPadding           bool
}

// defineCipherFunctions declares name(data, key, type) and name_iv(data, key, iv, type).
func defineCipherFunctions(name string, apply func(*blockCipher, []byte) ([]byte, error)) {
	for _, signature := range []string{name + "(bytea, bytea, text) bytea", name + "_iv(bytea, bytea, bytea, text) bytea"} {
		Define(signature, func(_ *Context, arguments []Value) (Value, error) {
			var initializationVector []byte
			if len(arguments) == 4 {
				initializationVector = arguments[2].Bytes()
			}
			c, err := newBlockCipher(arguments[len(arguments)-1].Text(), arguments[1].Bytes(), initializationVector)
			if err != nil {
				return types.Null, err
			}
			result, err := apply(c, bytes.Clone(arguments[0].Bytes()))
			return types.NewBytes(result), cmp.Or(err, types.CheckValueSize(len(result)))
		})
	}
}

// newBlockCipher parses description, which is algorithm[-mode][/pad:padding]. As in pgcrypto, key and
// initializationVector are truncated, or extended with zeros to the next valid length.
func newBlockCipher(description string, key, initializationVector []byte) (*blockCipher, error) {
	name, padding, _ := strings.Cut(strings.ToLower(description), "/")
	algorithm, mode, hasMode := strings.Cut(name, "-")
	if slices.Contains(unsupportedCiphers, algorithm) {
		return nil, pgerror.Unsupported(`cipher algorithm "%s"`, algorithm)
	}
	if algorithm != "aes" && algorithm != "rijndael" || hasMode && mode != "cbc" && mode != "ecb" ||
		!slices.Contains([]string{"", "pad:pkcs", "pad:none"}, padding) {
		return nil, newParameterError(`cipher "%s" does not exist: expected aes[-cbc|-ecb][/pad:pkcs|/pad:none]`, description)
	}
	block, err := aes.NewCipher(resizeBytes(key, min(max((len(key)+7)/8*8, 16), 32)))
	c := &blockCipher{block: block, hasPadding: padding != "pad:none"}
	if mode != "ecb" {
		c.initializationVector = resizeBytes(initializationVector, aes.BlockSize)
	}
	return c, err
}

func resizeBytes(data []byte, length int) []byte {
	resized := make([]byte, length)
	copy(resized, data)
	return resized
}

// encrypt overwrites data, and so does decrypt.
func (c *blockCipher) encrypt(data []byte) ([]byte, error) {
	if count := aes.BlockSize - len(data)%aes.BlockSize; c.hasPadding {
		data = append(data, bytes.Repeat([]byte{byte(count)}, count)...)
	}
	return data, c.transformBlocks(data, c.block.Encrypt, cipher.NewCBCEncrypter)
}

func (c *blockCipher) decrypt(data []byte) ([]byte, error) {
	if err := c.transformBlocks(data, c.block.Decrypt, cipher.NewCBCDecrypter); err != nil || !c.hasPadding {
		return data, err
	}
	for count := 1; count <= aes.BlockSize; count++ {
		if plaintext, isPadded := bytes.CutSuffix(data, bytes.Repeat([]byte{byte(count)}, count)); isPadded {
			return plaintext, nil
		}
	}
	return nil, newCryptoError("decrypted data has invalid padding: the key or the cipher may be wrong")
}

func (c *blockCipher) transformBlocks(
	data []byte, transformBlock func(output, input []byte), newCBCMode func(cipher.Block, []byte) cipher.BlockMode,
) error {
	switch {
	case len(data)%aes.BlockSize != 0:
		return newCryptoError("data length %d is not a multiple of the block size %d", len(data), aes.BlockSize)
	case c.initializationVector != nil:
		newCBCMode(c.block, c.initializationVector).CryptBlocks(data, data)
	default:
		for block := range slices.Chunk(data, aes.BlockSize) {
			transformBlock(block, block)
		}
	}
	return nil
}
