package pgcatalog

import (
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
)

const (
	firstProcedureOID = 7000
	// oidRangeLength bounds the OIDs of oids.txt from firstProcedureOID and firstViewOID. An earlier numbering has
	// the objects that its release lacked in the following range of that length.
	oidRangeLength = 1000
)

// oidRun maps length consecutive OIDs of oids.txt, from fixed, to those from legacy.
type oidRun struct{ fixed, legacy, length schema.OID }

// legacyRuns was derived from the regclass and regprocedure output of each release.
var legacyRuns = map[schema.OIDNumbering][]oidRun{
	schema.Release1Numbering: {
		{7000, 7000, 111}, {7115, 7111, 60}, {7177, 7171, 109}, {7287, 7280, 17}, {7305, 7297, 18},
		{7327, 7315, 1}, {7331, 7316, 1}, {7335, 7317, 6}, {7342, 7323, 1}, {7344, 7324, 66},
		{7411, 7390, 27}, {7439, 7417, 1}, {7441, 7418, 18}, {7460, 7436, 2}, {7464, 7438, 2},
		{7468, 7440, 55}, {7523, 7496, 10}, {7534, 7506, 15}, {7550, 7521, 46}, {12008, 12007, 1},
		{12031, 12030, 1}, {12038, 12037, 1}, {12046, 12045, 2}, {12049, 12048, 1}, {12065, 12064, 16},
		{12084, 12080, 4}, {12089, 12084, 1}, {12103, 12085, 8}, {12112, 12093, 1},
	},
	schema.Release2Numbering: {
		{7000, 7000, 323}, {7327, 7323, 1}, {7331, 7324, 1}, {7335, 7325, 75}, {7411, 7400, 27},
		{7439, 7427, 1}, {7441, 7428, 18}, {7460, 7446, 2}, {7464, 7448, 59}, {7523, 7508, 10},
		{7534, 7518, 15}, {7550, 7533, 46}, {12008, 12007, 1}, {12031, 12030, 1}, {12038, 12037, 1},
		{12046, 12045, 2}, {12049, 12048, 1}, {12065, 12064, 16}, {12084, 12080, 4}, {12089, 12084, 1},
		{12103, 12085, 8}, {12112, 12093, 1},
	},
}

func isRenumbered(fixed schema.OID) bool {
	first := fixed - fixed%oidRangeLength
	return first == firstProcedureOID || first == firstViewOID
}

// getClusterOID converts an OID of oids.txt to the numbering of catalog.
func getClusterOID(catalog *schema.Catalog, fixed schema.OID) schema.OID {
	runs := legacyRuns[catalog.GetOIDNumbering()]
	if runs == nil || !isRenumbered(fixed) {
		return fixed
	}
	for _, run := range runs {
		if fixed >= run.fixed && fixed < run.fixed+run.length {
			return run.legacy + fixed - run.fixed
		}
	}
	return fixed + oidRangeLength
}

// getFixedOID is the inverse of getClusterOID. It returns 0 for an OID that has no counterpart.
func getFixedOID(catalog *schema.Catalog, oid schema.OID) schema.OID {
	for _, run := range legacyRuns[catalog.GetOIDNumbering()] {
		if oid >= run.legacy && oid < run.legacy+run.length {
			return run.fixed + oid - run.legacy
		}
	}
	for _, fixed := range []schema.OID{oid - oidRangeLength, oid} {
		if getClusterOID(catalog, fixed) == oid {
			return fixed
		}
	}
	return 0
}

// NewVirtualTableFinder returns FindVirtualTable for the numbering of catalog.
func NewVirtualTableFinder(catalog *schema.Catalog) func(namespace, name string) *plan.VirtualTable {
	return func(namespace, name string) *plan.VirtualTable {
		virtual := FindVirtualTable(namespace, name)
		if virtual == nil {
			return nil
		}
		renumbered := *virtual
		renumbered.OID = getClusterOID(catalog, virtual.OID)
		return &renumbered
	}
}
