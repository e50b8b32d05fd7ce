/** Wire formats, identifiers and the interfaces between modules. */
package dev.throng.protocol;
