package plpgsql

import (
	"strconv"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/sql/types"
)

func (p *parser) parseIf() *Conditional {
	conditional := &Conditional{}
	for hasMore := true; hasMore; hasMore = p.accept("elsif", "elseif") {
		p.parseBranch(conditional, p.parseExpression("then"))
	}
	return p.finishConditional(conditional, "if")
}

func (p *parser) parseBranch(conditional *Conditional, condition *Query) {
	p.expect("then")
	conditional.Branches = append(conditional.Branches, Branch{condition, p.parseStatements()})
}

func (p *parser) finishConditional(conditional *Conditional, keyword string) *Conditional {
	if p.accept("else") {
		conditional.Branches = append(conditional.Branches, Branch{Body: p.parseStatements()})
	}
	p.expect("end", keyword)
	return conditional
}

func (p *parser) parseCase() *Conditional {
	conditional := &Conditional{NeedsMatch: true}
	name := "subject of CASE " + strconv.Itoa(len(p.program.Variables))
	if !p.isNext("when") {
		conditional.Subject, conditional.SubjectVariable = p.parseExpression("when"), p.declare(name, p.addVariable(name))
	}
	for len(conditional.Branches) == 0 || p.isNext("when") {
		p.expect("when")
		condition := p.takeTextUntil("then")
		if conditional.Subject != nil {
			condition = types.QuoteIdentifier(name) + " IN (" + condition + ")"
		}
		p.parseBranch(conditional, p.addExpression(condition))
	}
	return p.finishConditional(conditional, "case")
}

func (p *parser) parseLoop(labelName string) (kind string, action Action) {
	switch p.acceptOneOf("while", "for", "foreach") {
	case "while":
		condition := p.parseExpression("loop")
		return "WHILE", &While{p.parseLoopBody(labelName, nil), condition}
	case "for":
		return p.parseFor(labelName)
	case "foreach":
		loop := &ForEach{Targets: p.parseTargets()}
		if p.accept("slice") {
			depth, err := strconv.Atoi(p.peek(0).Text)
			if err != nil {
				p.failNear("syntax error")
			}
			p.takeToken()
			loop.SliceDepth = depth
		}
		p.expect("in", "array")
		loop.Array = p.parseExpression("loop")
		loop.Loop = p.parseLoopBody(labelName, nil)
		return "FOREACH over array", loop
	}
	return "LOOP", &While{Loop: p.parseLoopBody(labelName, nil)}
}

// parseLoopBody parses LOOP ... END LOOP, within which variable, unless nil, is visible.
func (p *parser) parseLoopBody(labelName string, variable *Variable) (loop Loop) {
	p.expect("loop")
	loop.Label = p.enterScope(labelName, true)
	defer p.leaveScope()
	if variable != nil {
		p.declare(variable.Name, variable)
	}
	loop.Body = p.parseStatements()
	p.expect("end", "loop")
	p.parseEndLabel(loop.Label)
	return loop
}

func (p *parser) parseFor(labelName string) (kind string, action Action) {
	cursor, _ := p.findVariable([]string{p.peek(p.findTerminator("in") + 1).Name})
	isRange := p.peek(p.findTerminator("..", "loop")).Is("..")
	if !isRange && (cursor == nil || cursor.Cursor == nil) {
		loop := &ForRows{Targets: p.parseTargets()}
		p.expect("in")
		loop.Source = p.parseRowSource("loop")
		loop.Loop = p.parseLoopBody(labelName, nil)
		if loop.Source.Query == nil {
			return "FOR over EXECUTE statement", loop
		}
		return "FOR over SELECT rows", loop
	}
	variable := p.addVariable(p.parseName())
	if p.expect("in"); !isRange {
		open := p.parseOpen()
		return "FOR over cursor", &ForCursor{p.parseLoopBody(labelName, variable), variable, open}
	}
	loop := &ForRange{Variable: variable, IsReverse: p.accept("reverse"), From: p.parseExpression("..")}
	p.expect("..")
	if loop.To = p.parseExpression("by", "loop"); p.accept("by") {
		loop.Step = p.parseExpression("loop")
	}
	loop.Loop = p.parseLoopBody(labelName, variable)
	return "FOR with integer loop variable", loop
}

func (p *parser) parseJump(isContinue bool) *Jump {
	jump, name := &Jump{IsContinue: isContinue}, ""
	if p.isNameNext() {
		name = p.parseName()
	}
	for s := p.scope; s != nil && jump.Target == nil; s = s.parent {
		if name == "" && s.label.isLoop || name != "" && s.label.Name == name {
			jump.Target = s.label
		}
	}
	switch {
	case jump.Target == nil && name != "":
		fail(pgerrcode.SyntaxError, `there is no label "%s" attached to any block or loop enclosing this statement`, name)
	case jump.Target == nil && isContinue:
		fail(pgerrcode.SyntaxError, "CONTINUE cannot be used outside a loop")
	case jump.Target == nil:
		fail(pgerrcode.SyntaxError, "EXIT cannot be used outside a loop, unless it has a label")
	case isContinue && !jump.Target.isLoop:
		fail(pgerrcode.SyntaxError, `block label "%s" cannot be used in CONTINUE`, name)
	}
	if p.accept("when") {
		jump.Condition = p.parseExpression()
	}
	return jump
}
