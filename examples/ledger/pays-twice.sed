# A key that is known already no longer ends the call.
s/^    RETURN true;/    NULL;/
