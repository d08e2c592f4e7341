/**
 * Makes every copy look like a member that lists its changes and can be read at an old position.
 */
@NullMarked
package io.ledgerwatch.audit.copy;

import org.jspecify.annotations.NullMarked;
