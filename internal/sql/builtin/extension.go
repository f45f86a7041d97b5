package builtin

import (
	"slices"
	"strings"
)

// Extension is an extension of PostgreSQL whose functions are built in. They work whether or not it is installed.
type Extension struct {
	Name, Version, Comment string
	// FunctionNames also lists the functions that are not implemented, which give 0A000.
	FunctionNames []string
}

// Extensions lists what CREATE EXTENSION installs, with the versions and comments of PostgreSQL 15.
var Extensions = []*Extension{
	{"hstore", "1.8", "data type for storing sets of (key, value) pairs", strings.Fields(`hstore akeys avals skeys svals each slice
		exist isexists exists_any exists_all defined isdefined delete hs_concat hs_contains hs_contained hstore_to_array hstore_to_matrix
		hstore_to_json hstore_to_jsonb hstore_to_json_loose hstore_to_jsonb_loose populate_record`)},
	{"pg_trgm", "1.6", "text similarity measurement and index searching based on trigrams",
		strings.Fields("similarity word_similarity strict_word_similarity show_trgm show_limit set_limit")},
	{"pgcrypto", "1.3", "cryptographic functions", strings.Fields(`digest hmac crypt gen_salt encrypt decrypt encrypt_iv
		decrypt_iv gen_random_bytes gen_random_uuid armor dearmor pgp_armor_headers pgp_key_id pgp_sym_encrypt
		pgp_sym_encrypt_bytea pgp_sym_decrypt pgp_sym_decrypt_bytea pgp_pub_encrypt pgp_pub_encrypt_bytea pgp_pub_decrypt
		pgp_pub_decrypt_bytea`)},
	{"unaccent", "1.1", "text search dictionary that removes accents", []string{"unaccent"}},
	{"uuid-ossp", "1.1", "generate universally unique identifiers (UUIDs)", strings.Fields(`uuid_nil uuid_ns_dns uuid_ns_url
		uuid_ns_oid uuid_ns_x500 uuid_generate_v1 uuid_generate_v1mc uuid_generate_v3 uuid_generate_v4 uuid_generate_v5`)},
}

// FindExtension returns the extension name, or nil.
func FindExtension(name string) *Extension {
	for _, extension := range Extensions {
		if extension.Name == name {
			return extension
		}
	}
	return nil
}

// IsExtensionFunction reports whether one of Extensions has a function name.
func IsExtensionFunction(name string) bool {
	return slices.ContainsFunc(Extensions, func(e *Extension) bool { return slices.Contains(e.FunctionNames, name) })
}
