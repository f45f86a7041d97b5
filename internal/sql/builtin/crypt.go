package builtin

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/crypto/blowfish" //lint:ignore SA1019 bcrypt is defined by this cipher, and x/crypto/bcrypt takes no salt.

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

// The password hashes of the extension pgcrypto: bcrypt and MD5-crypt. A setting is a salt with its algorithm and cost.
// A hash starts with its setting, so crypt(password, hash) = hash verifies a password.

const (
	minBcryptCost, defaultBcryptCost, maxBcryptCost = 4, 6, 31
	bcryptSaltBytes, bcryptHashBytes                = 16, 23

	md5CryptPrefix     = "$1$"
	md5CryptAlphabet   = "./0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz"
	md5CryptSaltLength = 8
	md5CryptRoundCount = 1000
)

var (
	bcryptSetting  = regexp.MustCompile(`^(\$2a\$(\d\d)\$)([./A-Za-z\d]{22})`)
	bcryptEncoding = base64.NewEncoding("./ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789").WithPadding(base64.NoPadding)
)

func init() {
	defineBinary("crypt(text, text) text", func(c *Context, password, setting Value) (Value, error) {
		if rest, isMD5 := strings.CutPrefix(setting.Text(), md5CryptPrefix); isMD5 {
			salt, _, _ := strings.Cut(rest[:min(len(rest), md5CryptSaltLength)], "$")
			return computeMD5Crypt(c, password.Bytes(), []byte(salt))
		} else if strings.HasPrefix(setting.Text(), "$2a$") {
			return computeBcrypt(c, password.Bytes(), setting.Text())
		}
		return types.Null, pgerror.Unsupported(`crypt with a salt that starts with neither "$2a$" (bf) nor "$1$" (md5)`)
	})
	for _, signature := range []string{"gen_salt(text) text volatile only_varies", "gen_salt(text, int4) text volatile only_varies"} {
		Define(signature, func(_ *Context, arguments []Value) (Value, error) {
			setting, err := generateSalt(arguments[0].Text(), int(getOptional(arguments, 1, newInt(0)).Int()))
			return types.NewString(setting), err
		})
	}
}

// generateSalt returns a setting. A cost of 0 selects the default of algorithm.
func generateSalt(algorithm string, cost int) (string, error) {
	switch strings.ToLower(algorithm) {
	case "bf":
		cost = cmp.Or(cost, defaultBcryptCost)
		return fmt.Sprintf("$2a$%02d$%s", cost, bcryptEncoding.EncodeToString(generateRandomBytes(bcryptSaltBytes))), checkBcryptCost(cost)
	case "md5":
		if cost != 0 && cost != md5CryptRoundCount {
			return "", newParameterError("gen_salt: md5 has %d rounds, not %d", md5CryptRoundCount, cost)
		}
		salt := generateRandomBytes(md5CryptSaltLength)
		for i, b := range salt {
			salt[i] = md5CryptAlphabet[b%64]
		}
		return md5CryptPrefix + string(salt), nil
	case "des", "xdes":
		return "", pgerror.Unsupported(`salt algorithm "%s"`, algorithm)
	}
	return "", newParameterError(`gen_salt: salt algorithm "%s" does not exist`, algorithm)
}

func checkBcryptCost(cost int) error {
	if cost < minBcryptCost || cost > maxBcryptCost {
		return newParameterError("bcrypt cost %d is not between %d and %d", cost, minBcryptCost, maxBcryptCost)
	}
	return nil
}

func computeBcrypt(c *Context, password []byte, setting string) (Value, error) {
	const maxKeyBytes, encryptionCount = 72, 64
	match := bcryptSetting.FindStringSubmatch(setting)
	if match == nil {
		return types.Null, newParameterError(`invalid salt: expected "$2a$", a cost of two digits, "$" and 22 characters`)
	}
	cost, _ := strconv.Atoi(match[2]) // bcryptSetting has validated both.
	salt, _ := bcryptEncoding.DecodeString(match[3])
	key := slices.Concat(password[:min(len(password), maxKeyBytes)], []byte{0})
	state, err := blowfish.NewSaltedCipher(key, salt)
	if err = cmp.Or(err, checkBcryptCost(cost)); err != nil {
		return types.Null, err
	}
	for range uint64(1) << cost {
		if err := c.checkCancellation(); err != nil {
			return types.Null, err
		}
		blowfish.ExpandKey(key, state)
		blowfish.ExpandKey(salt, state)
	}
	digest := []byte("OrpheanBeholderScryDoubt")
	for block := range slices.Chunk(digest, blowfish.BlockSize) {
		for range encryptionCount {
			state.Encrypt(block, block)
		}
	}
	return types.NewString(match[1] + bcryptEncoding.EncodeToString(salt) + bcryptEncoding.EncodeToString(digest[:bcryptHashBytes])), nil
}

func computeMD5Crypt(c *Context, password, salt []byte) (Value, error) {
	alternate := bytes.Repeat(computeHash(md5.New(), password, salt, password), len(password)/md5.Size+1)
	var lengthBits []byte
	for length := len(password); length > 0; length >>= 1 {
		lengthBits = append(lengthBits, [2]byte{password[0], 0}[length&1])
	}
	digest := computeHash(md5.New(), password, []byte(md5CryptPrefix), salt, alternate[:len(password)], lengthBits)
	for round := range md5CryptRoundCount {
		if err := c.checkCancellation(); err != nil {
			return types.Null, err
		}
		parts := [][]byte{digest, salt, password, password}
		if round%2 == 1 {
			parts[0], parts[3] = password, digest
		}
		if round%3 == 0 {
			parts[1] = nil
		}
		if round%7 == 0 {
			parts[2] = nil
		}
		digest = computeHash(md5.New(), parts...)
	}
	text := fmt.Appendf(nil, "%s%s$", md5CryptPrefix, salt)
	for _, indexes := range [][]int{{0, 6, 12}, {1, 7, 13}, {2, 8, 14}, {3, 9, 15}, {4, 10, 5}, {11}} {
		bits := 0
		for _, index := range indexes {
			bits = bits<<8 | int(digest[index])
		}
		for range len(indexes) + 1 {
			text, bits = append(text, md5CryptAlphabet[bits%64]), bits/64
		}
	}
	return types.NewString(string(text)), types.ValidateText(string(text)) // The salt may end within a character.
}
