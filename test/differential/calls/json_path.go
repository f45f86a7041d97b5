package calls

import "fmt"

// generateJSONPath returns a path whose keys and variables often exist in the documents of generateJSON.
func (g *generator) generateJSONPath() string {
	mode := pick(g, "", "", "lax ", "strict ")
	if g.drawOneIn(3) {
		return mode + g.generatePathPredicate(2, "$")
	}
	return mode + g.generatePathExpression(2, "$")
}

// generatePathExpression starts its paths at one of roots, which white space separates.
func (g *generator) generatePathExpression(depth int, roots string) string {
	text := g.pickWord(roots)
	switch choice := g.IntN(16); {
	case choice < 3:
		return g.pickWord(`0 1 1 2 -1 1.50 .5 1e2 "a" "1" "" "\u00e9\n" true false null $a $"b"`)
	case choice == 3:
		text = pick(g, `"2020-01-02"`, `"2020-01-02 03:04:05"`, `"2020-01-02T00:00:00.5+01:30"`, `"03:04:05"`) + ".datetime()"
	case choice == 4 && depth > 0:
		text = "(" + generateList(2+g.IntN(2), " "+g.pickWord("+ - * / %")+" ", func() string {
			return g.generatePathExpression(depth-1, roots)
		}) + ")"
	case choice == 5 && depth > 0:
		text = "(" + pick(g, g.pickWord("- +")+g.generatePathExpression(depth-1, roots), g.generatePathPredicate(depth-1, roots)) + ")"
	}
	text += generateList(g.IntN(3), "", func() string { return g.generatePathAccessor(depth, roots) })
	if g.drawOneIn(12) { // No error may follow level 0 of .**, because PostgreSQL loses a suppressed one there.
		text += ".**" + pick(g, "", ".a", "[*]", "[1]", ".size()")
	}
	return text
}

func (g *generator) generatePathAccessor(depth int, roots string) string {
	switch choice := g.IntN(8); {
	case choice < 2 && depth > 0:
		return " ? (" + g.generatePathPredicate(depth-1, "@ @ @ $") + ")"
	case choice == 3 && g.drawOneIn(4):
		return pick(g, ".**{1 to 2}", ".**{2 to last}")
	case choice == 2 && depth > 0:
		return "[" + pick(g, "0 to 1", "last, 0", "1 to last", g.generatePathExpression(depth-1, roots+" last")) + "]"
	}
	return g.pickWord(`.a .a .a .b ."a" .é .* .* [*] [*] [0] [1] [last] .**{1} .**{last}
		.type() .size() .double() .abs() .floor() .ceiling() .keyvalue().key .keyvalue().value .datetime()`)
}

func (g *generator) generatePathPredicate(depth int, roots string) string {
	operand := g.generatePathExpression(depth, roots)
	switch choice := g.IntN(10); {
	case choice == 0:
		return "exists (" + operand + ")"
	case choice == 1:
		return operand + pick(g, ` starts with "a"`, ` starts with $a`, ` like_regex "^A|1" flag "i"`, ` like_regex "^.\"" flag "s"`,
			` like_regex "^\"" flag "m"`, ` like_regex "{" flag "q"`, ` like_regex "."`)
	case choice == 2 && depth > 0:
		return fmt.Sprintf(pick(g, "!(%s)", "(%s) is unknown", "(%s)"), g.generatePathPredicate(depth-1, roots))
	case choice == 3 && depth > 0:
		return g.generatePathPredicate(depth-1, roots) + pick(g, " && ", " || ") + g.generatePathPredicate(depth-1, roots)
	}
	return operand + " " + g.pickWord("== == != <> < <= > >=") + " " + g.generatePathExpression(depth, roots)
}
