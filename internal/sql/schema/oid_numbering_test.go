package schema

import "testing"

func TestNewestOIDNumberingWinsUnlessRestored(t *testing.T) {
	upgraded, restored := NewInitialCatalog().Edit(), NewInitialCatalog().Edit()
	restored.RestoreOIDNumbering(Release2Numbering)
	for editor, expected := range map[*Editor]OIDNumbering{upgraded: FixedNumbering, restored: Release2Numbering} {
		for _, numbering := range []OIDNumbering{Release2Numbering, FixedNumbering, Release1Numbering} {
			editor.RecordOIDNumbering(numbering)
		}
		if actual := editor.GetOIDNumbering(); actual != expected {
			t.Errorf("the numbering is %d, expected %d", actual, expected)
		}
	}
}
