package pgerror

// The functions of this file let deeply nested validation code abandon a statement. A package that
// raises errors must Catch them in each of its exported functions.

// raisedError distinguishes the panics of Raise from those of bugs.
type raisedError struct{ err error }

// Raise unwinds to the enclosing Catch, unless err is nil.
func Raise(err error) {
	if err != nil {
		panic(raisedError{err})
	}
}

// Must returns value, or raises err.
func Must[T any](value T, err error) T {
	Raise(err)
	return value
}

// GetRaised returns the error in a recovered panic of Raise, or nil for any other panic.
func GetRaised(recovered any) error {
	raised, _ := recovered.(raisedError)
	return raised.err
}

// Catch calls body and returns the error that it raised, if any.
func Catch(body func()) (err error) {
	defer RecoverRaised(&err)
	body()
	return nil
}

// RecoverRaised, when deferred, stores a raised error in err. Any other panic continues.
func RecoverRaised(err *error) {
	if recovered := recover(); recovered != nil {
		*err = GetRaised(recovered)
		if *err == nil {
			panic(recovered)
		}
	}
}
