package pgcatalog

import (
	_ "embed"
	"strconv"
	"strings"
	"sync"

	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/schema"
)

// The objects that oids.txt lacks are numbered from these OIDs, which no release may use.
const (
	firstUnlistedViewOID      = 14000
	firstUnlistedProcedureOID = 15000
)

//go:embed oids.txt
var oidDefinitions string

// listedOIDs holds the contents of oids.txt, by qualified name or signature.
var listedOIDs = parseOIDs(oidDefinitions)

func parseOIDs(text string) map[string]schema.OID {
	oids := map[string]schema.OID{}
	for line := range strings.Lines(text) {
		number, name, _ := strings.Cut(strings.TrimSpace(line), ": ")
		if oid, err := strconv.Atoi(number); err == nil {
			oids[name] = schema.OID(oid)
		}
	}
	return oids
}

// getProcedures returns the built-in functions by OID.
var getProcedures = sync.OnceValue(func() map[schema.OID]*builtin.Function {
	procedures := map[schema.OID]*builtin.Function{}
	for i, function := range builtin.ListFunctions() {
		oid, isListed := listedOIDs[function.Name+"("+formatArguments(function)+")"]
		if !isListed {
			oid = schema.OID(firstUnlistedProcedureOID + i)
		}
		procedures[oid] = function
	}
	return procedures
})

func getProcedure(oid schema.OID) *builtin.Function { return getProcedures()[oid] }
