package settings

import (
	"maps"
	"slices"

	"regionsql/internal/sql/schema"
)

// Export returns the result of SET ROLE, or 0, and the texts of the settings that differ from their defaults.
// The caller must not modify texts.
func (c *Values) Export() (role schema.OID, texts map[string]string) { return c.role, c.texts }

// Import is the inverse of Export.
func Import(sessionRole, role schema.OID, texts map[string]string) (imported *Values, err error) {
	imported = new(*defaults)
	imported.SessionRole, imported.role = sessionRole, role
	for _, name := range slices.Sorted(maps.Keys(texts)) {
		if imported, err = imported.With(name, texts[name]); err != nil {
			return nil, err
		}
	}
	return imported, nil
}
