package server

import (
	"errors"
	"fmt"
	"io/fs"

	"regionsql/internal/sql"
	"regionsql/internal/sql/schema"
)

// numberingFile holds a schema.OIDNumbering (1 byte), in a directory that was upgraded from an earlier release.
// FixedNumbering is recorded too, or a node that missed an upgrade would record its older numbering on its return.
const numberingFile = "oid-numbering"

// saveOIDNumbering precedes the saveMembership that overwrites formatVersion.
func (c *Config) saveOIDNumbering(formatVersion byte) error {
	if schema.OIDNumbering(formatVersion) > schema.FixedNumbering {
		return nil
	}
	if err := replaceFile(c.FS, c.getPath(numberingFile), []byte{formatVersion}); err != nil {
		return err
	}
	return syncDirectory(c.FS, c.DataDirectory)
}

func (c *Config) loadOIDNumbering(engine *sql.Engine) error {
	data, err := readFile(c.FS, c.getPath(numberingFile))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case len(data) != 1 || data[0] == 0 || schema.OIDNumbering(data[0]) > schema.FixedNumbering:
		return fmt.Errorf("the file %q is damaged; copy it from another node", c.getPath(numberingFile))
	}
	engine.AdoptOIDNumbering(schema.OIDNumbering(data[0]))
	return nil
}
