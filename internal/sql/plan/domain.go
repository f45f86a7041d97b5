package plan

import (
	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// checkDomains returns value, which has the underlying type of target, as a value of target.
func (c *compiler) checkDomains(value exec.Expr, target types.Type) exec.Expr {
	return c.addDomainCheck(value, target, false)
}

// addDomainCheck is checkDomains with exec.DomainCheck.SkipsNullParts.
func (c *compiler) addDomainCheck(value exec.Expr, target types.Type, skipsNullParts bool) exec.Expr {
	if validator := c.getValidator(target); validator != nil {
		value = &exec.DomainCheck{Operation: exec.NewOperation(target, value), Validator: validator, SkipsNullParts: skipsNullParts}
	}
	value = c.relabelValue(value, target)
	if domain := c.environment.Catalog.GetDomain(target); domain != nil {
		return c.setImplicitCollation(value, domain.Collation)
	}
	return value
}

// relabelValue gives value the type t, which differs from its own at most in the domain.
func (c *compiler) relabelValue(value exec.Expr, t types.Type) exec.Expr {
	if value.Type().GetCatalogOID() == t.GetCatalogOID() {
		return value
	}
	return c.finishOperation(exec.NewCast(value, t, builtin.Cast{}))
}

// CompileValidator returns the constraints of the domains in t, or nil.
func (s *Scope) CompileValidator(t types.Type) (_ *exec.Validator, err error) {
	defer pgerror.RecoverRaised(&err)
	return s.getValidator(t), nil
}

// getValidator returns nil if no constraint applies to the values of t.
func (c *compiler) getValidator(t types.Type) *exec.Validator {
	if !t.ContainsDomain() || c.environment.SkipsDomainChecks {
		return nil
	}
	validator, isCompiled := c.validators[t.GetCatalogOID()]
	if !isCompiled {
		validator = c.compileValidator(t)
		if c.validators == nil {
			c.validators = map[types.OID]*exec.Validator{}
		}
		c.validators[t.GetCatalogOID()] = validator
	}
	return validator
}

func (c *compiler) compileValidator(t types.Type) *exec.Validator {
	validator := &exec.Validator{Type: t, Slot: c.allocateSlots(1)}
	// The constraints of a base domain come first.
	for domain := c.environment.Catalog.GetDomain(t); domain != nil; domain = c.environment.Catalog.GetDomain(domain.BaseType) {
		validator.NotNull = validator.NotNull || domain.NotNull
		scope := (&Scope{Environment: c.environment, compiler: c}).newDetachedScope()
		scope.items = []*rangeItem{{columns: []column{{
			name:  schema.DomainValueName,
			value: c.setImplicitCollation(newTemporary(domain.BaseType, validator.Slot), domain.Collation),
		}}}}
		validator.Conditions = append(mapSlice(domain.Checks, func(check schema.Check) exec.DomainCondition {
			return exec.DomainCondition{Name: check.Name, NotValid: check.NotValid, Expr: pgerror.Must(scope.CompileStoredCondition(check.Expression))}
		}), validator.Conditions...)
	}
	hasConstraint := validator.NotNull || len(validator.Conditions) > 0
	if t.IsArray() {
		validator.Element = c.getValidator(t.Element())
	} else if t.IsNamedComposite() {
		validator.Fields = mapSlice(t.Record.Fields, func(field types.Field) *exec.Validator {
			fieldValidator := c.getValidator(field.Type)
			hasConstraint = hasConstraint || fieldValidator != nil
			return fieldValidator
		})
	}
	if !hasConstraint && validator.Element == nil {
		return nil
	}
	validator.ComputeEffects()
	return validator
}

// checkResultDomains returns result, a value of function, after the checks that function leaves to its caller.
func (c *compiler) checkResultDomains(function *builtin.Function, result exec.Expr) exec.Expr {
	if !function.NeedsDomainCheck {
		return result
	}
	return c.checkDomains(result, result.Type())
}

var errArrayOfArrayDomain = pgerror.Unsupported("an array of a domain over an array")
